"""The files of jobs: how a node stores, fetches and checks them."""
