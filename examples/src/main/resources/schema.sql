-- Every service that sends transactions has this table.
CREATE TABLE transaction_outcomes (
  transaction_id VARCHAR(64) PRIMARY KEY,
  committed BOOLEAN NOT NULL
);

CREATE TABLE orders (
  order_id VARCHAR(64) PRIMARY KEY,
  sku VARCHAR(64) NOT NULL,
  status VARCHAR(16) NOT NULL
);

CREATE TABLE payments (
  order_id VARCHAR(64) PRIMARY KEY,
  amount_cents BIGINT NOT NULL
);

CREATE TABLE reservations (
  order_id VARCHAR(64) PRIMARY KEY,
  sku VARCHAR(64) NOT NULL,
  state VARCHAR(16) NOT NULL
);
