"""Recompute a version and its gap from stored rows and duals. Exit status 1 means a mismatch."""

import argparse

from dualgap.cli.client_options import add_client_arguments, add_version_arguments, create_client
from dualgap.cli.output import print_record
from dualgap.client.models.audits import AuditReport
from dualgap.errors import DualgapError


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_version_arguments(parser, default_version="latest")
    parser.add_argument(
        "--on-workers", action="store_true", help="divide the work among the workers"
    )
    add_client_arguments(parser)


def run_command(arguments: argparse.Namespace) -> None:
    with create_client(arguments) as client:
        report = client.audit_version(
            arguments.model, arguments.version, on_workers=arguments.on_workers
        )
    fields = describe_report(report)
    if not arguments.json:
        del fields["mismatches"]
    print_record(fields, arguments.json)
    require_match(report)


def describe_report(report: AuditReport) -> dict[str, object]:
    return {
        "model": report.version.model,
        "version": report.version.version,
        "match": report.is_match,
        "certified": report.version.certified,
        "reported_gap": report.version.gap,
        "gap": report.gap,
        "primal": report.primal,
        "dual": report.dual,
        "mismatches": report.mismatches,
    }


def require_match(report: AuditReport) -> None:
    if not report.is_match:
        raise DualgapError("\n  ".join(["the audit failed:", *report.mismatches]))
