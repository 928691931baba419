#!/bin/sh
exec "$@" 2>log
