"""Checks that the data directories and backups of an earlier release open whole."""
