"""Entry point of `python -m dualgap`."""

import sys

from dualgap.cli.main import main

if __name__ == "__main__":
    sys.exit(main())
