// AWS's Signature Version 4, on OpenSSL's SHA-256 and HMAC.
#pragma once

#include "freezeframe/time.h"
#include "runtime/object_stores/s3_settings.h"

namespace freezeframe::runtime {

// In the one form that a signature allows, so that what is sent is what was signed.
std::string encode_s3_path(std::string_view path);
std::string encode_s3_query(const std::map<std::string, std::string>& parameters);

// Adds a checksum of the body, without which a bucket with Object Lock takes no upload.
void add_s3_checksum(HttpRequest& request);

// Adds the headers that sign the request, its body, and all the headers that it has.
void sign_s3_request(HttpRequest& request, const S3Settings& settings, Instant now);

}  // namespace freezeframe::runtime
