"""Score raw rows over HTTP with a model's newest certified version, until SIGTERM or SIGINT."""

import argparse
import gc
import signal
import sys
import threading

from dualgap.cli.client_options import add_client_arguments, create_client
from dualgap.cli.output import print_record
from dualgap.client.client import DEFAULT_SERVING_ADDRESS
from dualgap.cluster.logs import configure_logging


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--model", required=True, metavar="NAME")
    parser.add_argument(
        "--listen",
        default=DEFAULT_SERVING_ADDRESS,
        metavar="HOST:PORT",
        help="any host but loopback needs the node credential as --tls-directory, or --insecure "
        "(default: %(default)s)",
    )
    parser.add_argument(
        "--advertise",
        metavar="HOST:PORT",
        help="the address that callers use (default: --listen, or for 0.0.0.0 the host name)",
    )
    parser.add_argument(
        "--insecure", action="store_true", help="listen without TLS, and serve every caller"
    )
    add_client_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    configure_logging("serve")
    with create_client(arguments) as client:
        server = client.serve_model(
            arguments.model,
            arguments.listen,
            advertise=arguments.advertise,
            insecure=arguments.insecure,
        )
    with server:
        gc.freeze()  # A full collection of the imported modules would delay requests.
        stop_event = threading.Event()
        for signal_number in signal.SIGTERM, signal.SIGINT:
            signal.signal(signal_number, lambda *_: stop_event.set())
        print_record({"model": arguments.model, "url": server.url}, arguments.json)
        sys.stdout.flush()
        stop_event.wait()
