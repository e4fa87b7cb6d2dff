"""Maps the fields of a dataclass to command-line options."""

import argparse
import dataclasses
from typing import Any, TypeVar

Settings = TypeVar("Settings")


def add_field_options(parser: argparse.ArgumentParser, settings_type: type, title: str) -> None:
    group = parser.add_argument_group(title)
    for field in dataclasses.fields(settings_type):
        group.add_argument(_format_option(field.name), type=field.type)


def apply_field_options(settings: Settings, arguments: argparse.Namespace) -> Settings:
    values = {field.name: getattr(arguments, field.name) for field in dataclasses.fields(settings)}
    changes = {name: value for name, value in values.items() if value is not None}
    return dataclasses.replace(settings, **changes)


def format_field_options(settings: Any, settings_type: type) -> list[str]:
    names = (field.name for field in dataclasses.fields(settings_type))
    return [f"{_format_option(name)}={getattr(settings, name)}" for name in names]


def _format_option(field_name: str) -> str:
    return f"--{field_name.replace('_', '-')}"
