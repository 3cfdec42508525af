// The XML that an S3 server answers with. Both parsers are safe on any bytes.
#pragma once

#include "runtime/object_stores/http_client.h"

namespace freezeframe::runtime {

struct S3Listing {
  std::vector<std::string> keys;
  std::string next;  // The token that goes on from here. Empty at the end.
};

Result<S3Listing> parse_s3_listing(ByteSpan xml);

// Whether the same request may well succeed in a moment, as AWS's own libraries judge it.
bool may_pass(const HttpAnswer& answer);
// Whether the server is only too busy, or has waited too long for the request. That says nothing of
// the object.
bool is_busy(const HttpAnswer& answer);

// With one of the codes of an ObjectStore.
Error s3_error_in(const HttpAnswer& answer);

}  // namespace freezeframe::runtime
