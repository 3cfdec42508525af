// The XML that an S3 server answers with. Both parsers are safe on any bytes.
#pragma once

#include "runtime/object_stores/http_client.h"

namespace freezeframe::runtime {

struct S3Listing {
  std::vector<std::string> keys;
  std::string next;  // The token that goes on from here. Empty at the end.
};

Result<S3Listing> parse_s3_listing(ByteSpan xml);

// With one of the codes of an ObjectStore.
Error s3_error_in(const HttpAnswer& answer);

}  // namespace freezeframe::runtime
