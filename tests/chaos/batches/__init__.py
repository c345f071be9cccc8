"""The load of the scenarios, and the claims about it.

Its clients pipeline their requests, use fetch sessions and follow a cluster to new machines. The history keeps a digest
of each batch, not of each record, and the claims allow for a disaster that strikes while the clients write.
"""
