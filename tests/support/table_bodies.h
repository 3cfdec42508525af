// Stored logs may have bodies whose saved records are a table, which no writer makes any more.
#pragma once

#include "base/check.h"
#include "wire/batch.h"
#include "wire/body_parts.h"
#include "wire/records_encoding.h"

namespace freezeframe {

inline Body with_a_table(Body body) {
  const Result<BodyParts> parts = split_body(body.bytes.span());
  if (!parts || !parts->in_sheets) return body;
  BatchContent content;
  CHECK(decode_body(body.bytes, content), "a body that was encoded here decodes");
  body.bytes = join_body({false, encoded(content.saved), parts->rest});
  return body;
}

}  // namespace freezeframe
