"""Runs the pods of the Helm chart as local processes."""
