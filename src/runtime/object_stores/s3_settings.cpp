#include "runtime/object_stores/s3_settings.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/property_tree/ini_parser.hpp>

#include "base/fail.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::runtime {
namespace {

using Profile = boost::property_tree::ptree;

std::string first_given(std::initializer_list<std::string> values) {
  const auto* const given = std::ranges::find_if_not(values, &std::string::empty);
  return given != values.end() ? *given : "";
}

// A key with no value, such as `s3 =`, has the lines that are indented beneath it. Those are one
// service's own, and may repeat other keys.
std::string without_nested_keys(const std::string& text) {
  std::istringstream in(text);
  std::string kept;
  std::size_t nests_past = std::string::npos;
  for (std::string line; std::getline(in, line); kept += '\n') {
    const std::size_t indent = line.find_first_not_of(" \t\r");
    if (indent == std::string::npos || indent > nests_past || line[indent] == '#' ||
        line[indent] == ';')
      continue;
    const bool nests = line.find('=') == line.find_last_not_of(" \t\r");
    nests_past = nests ? indent : std::string::npos;
    kept += line;
  }
  return kept;
}

Result<Profile> read_profile(const std::string& path, const std::string& section) {
  const Result<std::string> text = read_whole_file(path);
  // A service may have no home, or one that is closed to it.
  if (!text) return Profile();
  std::istringstream in(without_nested_keys(*text));
  Profile all;
  try {
    boost::property_tree::read_ini(in, all);
  } catch (const boost::property_tree::ini_parser_error& error) {
    return fail(ErrorCode::denied, "{}, line {}: {}", path, error.line(), error.message());
  }
  const auto found = all.find(section);
  return found != all.not_found() ? found->second : Profile();
}

S3Credential credential_in(const Profile& profile) {
  return {profile.get("aws_access_key_id", ""), profile.get("aws_secret_access_key", ""),
          profile.get("aws_session_token", "")};
}

Result<HttpServer> parse_endpoint(std::string_view url) {
  const auto wrong = [] {
    return fail(ErrorCode::unavailable,
                "AWS_ENDPOINT_URL must be http://HOST[:PORT] or https://HOST[:PORT]");
  };
  const bool uses_tls = url.starts_with("https://");
  if (!uses_tls && !url.starts_with("http://")) return wrong();
  std::string host(url.substr(url.find("//") + 2));
  if (host.ends_with('/')) host.pop_back();
  if (host.find_first_of("/@") != std::string::npos) return wrong();
  if (host.ends_with(']') || host.find(':') == std::string::npos) host += uses_tls ? ":443" : ":80";
  const Result<Address> address = parse_address(host);
  if (!address) return wrong();
  return HttpServer{*address, uses_tls};
}

// These go into headers and a host's name.
Result<> check(const S3Settings& settings, const std::string& file) {
  const auto& [key_id, secret, token] = settings.credential;
  if (key_id.empty() || secret.empty()) {
    return fail(ErrorCode::denied,
                "there is no credential: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or put "
                "one in {}",
                file);
  }
  constexpr std::size_t header_size_max = 16 << 10;
  const std::string sent = key_id + token + settings.region;
  if (sent.size() > header_size_max || !std::ranges::all_of(sent, absl::ascii_isgraph))
    return fail(ErrorCode::denied, "the access key, the session token or the region is malformed");
  return {};
}

}  // namespace

std::string process_environment(const char* name) {
  const char* const value = std::getenv(name);
  return value != nullptr ? value : "";
}

Result<S3Settings> S3Settings::find(const std::string& bucket, const Environment& environment) {
  const std::string name = first_given({environment("AWS_PROFILE"), "default"});
  const std::string home = environment("HOME");
  const std::string secrets_file =
      first_given({environment("AWS_SHARED_CREDENTIALS_FILE"), home + "/.aws/credentials"});
  const Profile config =
      TRY(read_profile(first_given({environment("AWS_CONFIG_FILE"), home + "/.aws/config"}),
                       name == "default" ? name : "profile " + name));

  S3Settings settings{
      .bucket_path = "/" + bucket,
      .region = first_given({environment("AWS_REGION"), environment("AWS_DEFAULT_REGION"),
                             config.get("region", ""), "us-east-1"}),
      .credential = {environment("AWS_ACCESS_KEY_ID"), environment("AWS_SECRET_ACCESS_KEY"),
                     environment("AWS_SESSION_TOKEN")}};
  if (settings.credential.key_id.empty())
    settings.credential = credential_in(TRY(read_profile(secrets_file, name)));
  if (settings.credential.key_id.empty()) settings.credential = credential_in(config);
  TRY(check(settings, secrets_file));

  const std::string endpoint =
      first_given({environment("AWS_ENDPOINT_URL_S3"), environment("AWS_ENDPOINT_URL"),
                   config.get("endpoint_url", "")});
  if (endpoint.empty()) {
    settings.server = {{fmt::format("s3.{}.amazonaws.com", settings.region), 443}, true};
    // A name with a dot in it would not match the certificate.
    if (bucket.find('.') == std::string::npos) {
      settings.server.address.host = fmt::format("{}.{}", bucket, settings.server.address.host);
      settings.bucket_path.clear();
    }
  } else {
    settings.server = TRY(parse_endpoint(endpoint));
  }
  settings.server.authorities =
      first_given({environment("AWS_CA_BUNDLE"), config.get("ca_bundle", "")});
  return settings;
}

}  // namespace freezeframe::runtime
