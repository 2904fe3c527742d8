# The order of a backlog

## Problem

While 12 of 31 replicas were slow for 40 s, the backlog grew to 12 s of arrivals, but one transfer waited 60 s. Replicas refused 100,000 entries a second, and had up to 700 connections for 129 gateways each.

## Decision

A replica reports each stream's queued entries, and the client's window keeps about 32 there. A request says how long its entries have waited, and older gateways get more turns.
