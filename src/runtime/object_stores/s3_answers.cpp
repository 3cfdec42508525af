#include "runtime/object_stores/s3_answers.h"

#include <absl/strings/ascii.h>

#include <boost/property_tree/xml_parser.hpp>

#include "base/fail.h"

namespace freezeframe::runtime {
namespace {

using Xml = boost::property_tree::ptree;

// The parser recurses, so this bounds its stack. A listing of 256 keys opens 3,000 elements.
constexpr std::size_t elements_max = 4096;
constexpr std::size_t message_size_max = 300;

// Empty if it is not XML.
Xml parse_xml(ByteSpan bytes) {
  const std::string text(bytes.begin(), bytes.end());
  std::size_t elements = 0;
  for (std::size_t at = 0; at < text.size(); ++at)
    elements += text[at] == '<' && text[at + 1] != '/' ? 1 : 0;
  if (elements > elements_max) return {};
  std::istringstream in(text);
  try {
    Xml xml;
    boost::property_tree::read_xml(in, xml);
    return xml;
  } catch (const boost::property_tree::xml_parser_error&) {
    return {};
  }
}

ErrorCode code_for(unsigned status, const std::string& name) {
  if (status == 404 && name == "NoSuchKey") return ErrorCode::not_found;
  if (status == 507 || name.find("Quota") != std::string::npos) return ErrorCode::no_space;
  return status == 401 || status == 403 ? ErrorCode::denied : ErrorCode::unavailable;
}

}  // namespace

Result<S3Listing> parse_s3_listing(ByteSpan xml) {
  const Xml whole = parse_xml(xml);
  const auto result = whole.get_child_optional("ListBucketResult");
  if (!result) return fail(ErrorCode::unavailable, "the server's answer is no listing of a bucket");
  S3Listing listing;
  for (const auto& [name, child] : *result) {
    if (name == "Contents") listing.keys.push_back(child.get("Key", ""));
  }
  if (result->get("IsTruncated", "") != "true") return listing;
  listing.next = result->get("NextContinuationToken", "");
  if (listing.next.empty()) return fail(ErrorCode::unavailable, "the server's listing breaks off");
  return listing;
}

// `SlowDown` is Amazon's word for too many requests. MinIO's for a damaged object is
// `SlowDownRead`.
bool is_busy(const HttpAnswer& answer) {
  if (answer.status < 400) return false;
  const std::string name = parse_xml(answer.body).get("Error.Code", "");
  return answer.status == 408 || answer.status == 429 || answer.status == 509 ||
         name == "SlowDown" || name == "RequestLimitExceeded" ||
         name == "PriorRequestNotComplete" || name.starts_with("RequestTimeout") ||
         name.find("Throttl") != std::string::npos;
}

// A conflict is with another conditional write, which may yet fail.
bool may_pass(const HttpAnswer& answer) {
  const unsigned status = answer.status;
  if (status == 409 || (status >= 500 && status <= 504 && status != 501) || is_busy(answer))
    return true;
  const std::string name = status == 400 ? parse_xml(answer.body).get("Error.Code", "") : "";
  return name == "BadDigest" || name == "IncompleteBody";
}

Error s3_error_in(const HttpAnswer& answer) {
  const Xml xml = parse_xml(answer.body);
  const std::string name = xml.get("Error.Code", "");
  std::string message = fmt::format("the server answers {}", answer.status);
  if (!name.empty()) message += fmt::format(" {}: {}", name, xml.get("Error.Message", ""));
  std::erase_if(message, [](char c) { return !absl::ascii_isprint(c); });
  message.resize(std::min(message.size(), message_size_max));
  if (message.ends_with('.')) message.pop_back();
  return {code_for(answer.status, name), message};
}

}  // namespace freezeframe::runtime
