"""Pay an invoice once, and book the bank's feed. Set ZINNIA_URL and ZINNIA_TOKEN."""

import http.client
import json
import os
import sqlite3
import time
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

books = sqlite3.connect("books.db")
books.execute("CREATE TABLE IF NOT EXISTS events (id PRIMARY KEY, height, debit, credit, amount)")
books.execute("CREATE TABLE IF NOT EXISTS state AS SELECT '' cursor, datetime() || 'Z' created_at")


def call_gateway(method: str, path: str, body: dict[str, str] | None = None) -> dict[str, Any]:
    """Repeat the request while its outcome can be learned. No repeat pays twice."""
    headers = {"Authorization": "Bearer " + os.environ["ZINNIA_TOKEN"]}
    data = json.dumps(body).encode() if body else None
    request = Request(os.environ["ZINNIA_URL"] + path, data, headers, method=method)
    while True:
        try:
            with urlopen(request, timeout=60) as response:
                result = json.load(response)
                if response.status == 200 or result["reason"] == "TOO_OLD":
                    return result
        except (OSError, http.client.HTTPException) as error:
            if isinstance(error, HTTPError) and error.code < 500:
                raise ValueError(json.load(error)["detail"]) from error
        time.sleep(1)


def book_events(wait: str = "final") -> None:
    """Book each batch and its cursor in one transaction, until no event arrives for 2 s."""
    while True:
        (cursor,) = books.execute("SELECT cursor FROM state").fetchone()
        batch = call_gateway("GET", f"/v1/events?wait={wait}&timeout=2&cursor={cursor}")
        with books:
            for event in batch["events"]:
                if event["type"] == "transfer":
                    values = ":id, :height, :debit_account, :credit_account, :amount"
                    books.execute(f"INSERT OR IGNORE INTO events VALUES ({values})", event)
                elif event["type"] == "reversal":
                    books.execute("DELETE FROM events WHERE id = :id", event)
                elif event["type"] == "rollback":
                    books.execute("DELETE FROM events WHERE height > :height", event)
            books.execute("UPDATE state SET cursor = :cursor", batch)
        if not batch["events"] and not batch["stale"]:
            return


if __name__ == "__main__":
    order = {"debit_account": "0:1", "credit_account": "1:0", "amount": "125", "currency": "USD"}
    (order["created_at"],) = books.execute("SELECT created_at FROM state").fetchone()
    result = call_gateway("PUT", "/v1/payments/invoice-42", order)
    print(result["outcome"], result["finality"])
    book_events()
    print(books.execute("SELECT debit, credit, amount FROM events").fetchall())
