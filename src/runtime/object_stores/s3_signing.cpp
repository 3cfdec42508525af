#include "runtime/object_stores/s3_signing.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

namespace freezeframe::runtime {
namespace {

using Hash = std::array<std::uint8_t, SHA256_DIGEST_LENGTH>;

ByteSpan bytes_in(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

std::string in_hex(const Hash& hash) { return fmt::format("{:02x}", fmt::join(hash, "")); }

std::string sha256_of(ByteSpan bytes) {
  Hash hash{};
  SHA256(bytes.data(), bytes.size(), hash.data());
  return in_hex(hash);
}

Hash hmac(ByteSpan key, std::string_view text) {
  Hash hash{};
  HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), bytes_in(text).data(), text.size(),
       hash.data(), nullptr);
  return hash;
}

std::string percent_encoded(std::string_view text, std::string_view spared) {
  std::string encoded;
  for (const char c : text) {
    if (absl::ascii_isalnum(c) || spared.find(c) != std::string_view::npos) {
      encoded += c;
    } else {
      encoded += fmt::format("%{:02X}", static_cast<std::uint8_t>(c));
    }
  }
  return encoded;
}

}  // namespace

std::string encode_s3_path(std::string_view path) { return percent_encoded(path, "-._~/"); }

std::string encode_s3_query(const std::map<std::string, std::string>& parameters) {
  std::string query;
  for (const auto& [name, value] : parameters)
    query += fmt::format("{}{}={}", query.empty() ? "" : "&", name, percent_encoded(value, "-._~"));
  return query;
}

// Every server knows Content-MD5, but OpenSSL has no MD5 in its FIPS mode.
void add_s3_checksum(HttpRequest& request) {
  for (const auto& [header, kind] :
       {std::pair("content-md5", EVP_md5()), std::pair("x-amz-checksum-sha256", EVP_sha256())}) {
    std::array<std::uint8_t, EVP_MAX_MD_SIZE> sum{};
    unsigned size = 0;
    if (EVP_Digest(request.body.data(), request.body.size(), sum.data(), &size, kind, nullptr) ==
        1) {
      request.headers[header] = absl::Base64Escape(std::string(sum.begin(), sum.begin() + size));
      return;
    }
    ERR_clear_error();
  }
}

void sign_s3_request(HttpRequest& request, const S3Settings& settings, Instant now) {
  const auto& [key_id, secret, token] = settings.credential;
  const std::string time = absl::FormatTime(
      "%Y%m%dT%H%M%SZ", absl::FromUnixNanos(now.time_since_epoch().count()), absl::UTCTimeZone());
  const std::string body_hash = sha256_of(request.body);
  request.headers["host"] = settings.server.host_header();
  request.headers["x-amz-date"] = time;
  request.headers["x-amz-content-sha256"] = body_hash;
  if (!token.empty()) request.headers["x-amz-security-token"] = token;

  std::string headers;
  std::string names;
  for (const auto& [name, value] : request.headers) {
    headers += fmt::format("{}:{}\n", name, value);
    names += fmt::format("{}{}", names.empty() ? "" : ";", name);
  }
  const std::string canonical = fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, request.path,
                                            request.query, headers, names, body_hash);
  const std::string day = time.substr(0, time.find('T'));
  const std::string scope = fmt::format("{}/{}/s3/aws4_request", day, settings.region);
  const Hash key =
      hmac(hmac(hmac(hmac(bytes_in("AWS4" + secret), day), settings.region), "s3"), "aws4_request");
  const Hash signature = hmac(key, fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", time, scope,
                                               sha256_of(bytes_in(canonical))));
  request.headers["authorization"] =
      fmt::format("AWS4-HMAC-SHA256 Credential={}/{},SignedHeaders={},Signature={}", key_id, scope,
                  names, in_hex(signature));
}

}  // namespace freezeframe::runtime
