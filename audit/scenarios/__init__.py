"""What is done to each job. A scenario that returns has kept its promises, if its record is clean too."""

# Importing a subject registers its scenarios.
from . import (archives, crowds, damage, endings, forecasts, links, loggers, logs, losses, maintenance,  # noqa: F401
               mistakes, refusals, resources, rivals, rounds, stops, strangers, watching)
from .common import RANKS, SCENARIOS, failure_free  # noqa: F401
