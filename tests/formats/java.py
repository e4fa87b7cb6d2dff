"""Compiles the Java examples."""

import subprocess
from pathlib import Path

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"
JAVA_LIBRARIES = "/usr/share/java/lz4-java.jar:/usr/share/java/gson.jar"


def compile_examples(output_directory, *other_sources):
    """Return the command that runs a class."""
    sources = *EXAMPLE_DIRECTORY.glob("*.java"), *other_sources
    options = "-classpath", f"{JAVA_LIBRARIES}:{output_directory}"
    subprocess.run(["javac", *options, "-d", output_directory, *sources], check=True)
    return "java", *options
