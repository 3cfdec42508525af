// The two parts of a batch's body: its saved records, and the rest. docs/formats.md has the bytes.
#pragma once

#include "wire/batch.h"

namespace freezeframe {

struct BodyParts {
  bool in_sheets = false;  // Or else `saved` is a table.
  ByteSpan saved;
  ByteSpan rest;
};

Result<BodyParts> split_body(ByteSpan body);
SharedBytes join_body(const BodyParts& parts);

// The same with no copy of the sheets, which `body` has after room for its head.
constexpr std::size_t body_head_size = sizeof(std::uint32_t);
SharedBytes close_body(Bytes body, ByteSpan rest);

// These leave the saved records alone. Most batches have no rest, which then takes no bytes.
Bytes encode_rest(const BatchContent& content);
Result<> decode_rest(ByteSpan rest, BatchContent& content);

}  // namespace freezeframe
