"""Clients and fault injection. They record observations and judge none of them."""
