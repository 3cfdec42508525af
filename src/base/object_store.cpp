#include "base/object_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace freezeframe {
namespace {

// S3 allows keys of 1,024 bytes, and ours add up to 200.
constexpr std::size_t url_size_max = 512;

bool is_bucket_name(std::string_view name) {
  const auto is_allowed = [](char c) {
    return absl::ascii_islower(c) || absl::ascii_isdigit(c) || c == '.' || c == '-';
  };
  return name.size() >= 3 && name.size() <= 63 && std::ranges::all_of(name, is_allowed);
}

}  // namespace

// No message repeats the text, which may have a secret in it by mistake.
Result<StoreUrl> StoreUrl::parse(std::string_view text) {
  const bool is_folder = text.starts_with("file:///");
  if (!is_folder && !text.starts_with("s3://"))
    return fail(ErrorCode::usage, "a tier is s3://BUCKET/PREFIX or file:///PATH");
  if (text.size() > url_size_max || std::ranges::any_of(text, absl::ascii_iscntrl) ||
      text.find_first_of("?#") != std::string_view::npos) {
    return fail(ErrorCode::usage,
                "a tier's URL has at most {} bytes, and no '?', '#' or control character",
                url_size_max);
  }
  const std::string rest(text.substr(text.find("//") + 2));
  std::vector<std::string> parts = absl::StrSplit(rest, '/');
  StoreUrl url{.bucket = std::exchange(parts.front(), {})};
  if (!is_folder && !is_bucket_name(url.bucket)) {
    return fail(
        ErrorCode::usage,
        "a bucket's name is 3 to 63 small letters, digits, dots and hyphens. The nodes take "
        "the server and the credential from AWS_ENDPOINT_URL and the other AWS_* variables");
  }
  for (const std::string& part : parts) {
    if (part == "." || part == "..")
      return fail(ErrorCode::usage, "a tier's path may not have '.' or '..' in it");
    if (!part.empty()) url.path += is_folder || !url.path.empty() ? "/" + part : part;
  }
  if (is_folder && url.path.empty())
    return fail(ErrorCode::usage, "a tier needs a folder of its own, and not /");
  return url;
}

std::string StoreUrl::text() const {
  if (bucket.empty()) return "file://" + path;
  return fmt::format("s3://{}{}{}", bucket, path.empty() ? "" : "/", path);
}

}  // namespace freezeframe
