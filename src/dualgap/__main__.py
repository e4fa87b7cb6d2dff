"""Entry point of `python -m dualgap`."""

from dualgap.cli.main import run_program

if __name__ == "__main__":
    run_program()
