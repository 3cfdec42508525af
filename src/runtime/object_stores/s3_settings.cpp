#include "runtime/object_stores/s3_settings.h"

#include <absl/strings/ascii.h>
#include <pwd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "base/fail.h"
#include "runtime/files/whole_file.h"
#include "runtime/object_stores/aws_files.h"

namespace freezeframe::runtime {
namespace {

std::string first_given(std::initializer_list<std::string> values) {
  const auto* const given = std::ranges::find_if_not(values, &std::string::empty);
  return given != values.end() ? *given : "";
}

std::string value_in(const AwsSection& section, const std::string& key) {
  const auto found = section.find(key);
  return found != section.end() ? found->second : "";
}

// For a service that has no HOME. Only the file is read, since a static program cannot load the
// modules of the user database.
std::string home_in_passwd() {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen("/etc/passwd", "re"),
                                                             std::fclose);
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 4096> room{};
  while (file && ::fgetpwent_r(file.get(), &entry, room.data(), room.size(), &found) == 0) {
    if (entry.pw_uid == ::getuid()) return entry.pw_dir;
  }
  return "";
}

struct AwsFile {
  std::string path;
  AwsSections sections;
  std::optional<Error> unread;  // Why not, if it was named or is there. It may name a server.

  const AwsSection* find(const std::string& heading) const {
    const auto found = sections.find(heading);
    return found != sections.end() ? &found->second : nullptr;
  }
};

Result<AwsFile> read_aws_file(const Environment& environment, const char* variable,
                              const char* usual_path) {
  const std::string named = environment(variable);
  AwsFile file{first_given({named, usual_path})};
  if (file.path.starts_with("~/")) {
    const std::string home = environment("HOME");
    file.path.replace(0, 1, home.empty() ? home_in_passwd() : home);
  }
  const Result<std::string> text = read_whole_file(file.path);
  if (!text) {
    std::error_code ignored;  // A service may have no home, or one that is closed to it.
    if (!named.empty() || std::filesystem::exists(file.path, ignored)) file.unread = text.error();
    return file;
  }
  Result<AwsSections> sections = parse_aws_file(*text);
  if (!sections) return fail(ErrorCode::denied, "{}, {}", file.path, sections.error().message);
  file.sections = std::move(*sections);
  return file;
}

// What the two files say of the chosen profile.
struct Profile {
  std::string name;
  AwsFile config;
  AwsFile secrets;
  AwsSection in_config;
  AwsSection in_secrets;

  std::string operator[](const std::string& key) const {
    return first_given({value_in(in_secrets, key), value_in(in_config, key)});
  }
};

Result<Profile> read_profile(const Environment& environment) {
  const std::string chosen = environment("AWS_PROFILE");
  const std::string older = environment("AWS_DEFAULT_PROFILE");
  if (!chosen.empty() && !older.empty() && chosen != older)
    return fail(ErrorCode::denied, "AWS_PROFILE and AWS_DEFAULT_PROFILE differ: set only one");
  Profile profile{first_given({chosen, older, "default"})};
  profile.config = TRY(read_aws_file(environment, "AWS_CONFIG_FILE", "~/.aws/config"));
  profile.secrets =
      TRY(read_aws_file(environment, "AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials"));
  const AwsSection* own = profile.config.find("profile " + profile.name);
  if (const AwsSection* plain = profile.config.find("default"); profile.name == "default") {
    if (own != nullptr && plain != nullptr) {
      return fail(ErrorCode::denied, "{} has both [default] and [profile default]: keep one",
                  profile.config.path);
    }
    if (plain != nullptr) own = plain;
  }
  if (own != nullptr) profile.in_config = *own;
  if (const AwsSection* secret = profile.secrets.find(profile.name)) profile.in_secrets = *secret;
  return profile;
}

S3Credential credential_in(const AwsSection& section) {
  return {value_in(section, "aws_access_key_id"), value_in(section, "aws_secret_access_key"),
          value_in(section, "aws_session_token")};
}

// The profile may have been meant to name a server, in a way that AWS's tools ignore, or that only
// some of them follow. A guess could send the history to someone else's server.
Result<> check_is_plain(const Profile& profile) {
  const auto refuse = [&](const AwsFile& file, std::string_view why) {
    return fail(ErrorCode::denied, "the S3 server is in doubt: in {}, {}", file.path, why);
  };
  for (const AwsFile* file : {&profile.config, &profile.secrets}) {
    const AwsSection& own = file == &profile.config ? profile.in_config : profile.in_secrets;
    for (const auto& [key, value] : own) {
      if (value.find('\n') != std::string::npos)
        return refuse(*file, fmt::format("a line is indented beneath the value of {}", key));
    }
    const std::string misnamed = file == &profile.config ? profile.name : "profile " + profile.name;
    for (const std::string& heading : {std::string("DEFAULT"), misnamed}) {
      const AwsSection* other = heading != "default" ? file->find(heading) : nullptr;
      if (other != nullptr && (other->contains("endpoint_url") || other->contains("services") ||
                               other->contains("s3.endpoint_url")))
        return refuse(*file, fmt::format("[{}] names a server, but is not a profile", heading));
    }
  }
  return {};
}

// In the order of AWS's "Service-specific endpoints". It is empty if the server is Amazon's.
Result<std::string> configured_endpoint(const Profile& profile, const Environment& environment) {
  std::string url =
      first_given({environment("AWS_ENDPOINT_URL_S3"), environment("AWS_ENDPOINT_URL")});
  if (!url.empty()) return url;
  const auto refuse = [](std::string_view why) {
    return fail(ErrorCode::denied, "the S3 server is in doubt: {}", why);
  };
  const AwsFile& config = profile.config;
  if (config.unread) return refuse(config.unread->message);
  if (profile.name != "default" && config.find("profile " + profile.name) == nullptr &&
      profile.secrets.find(profile.name) == nullptr) {
    return refuse(fmt::format("neither {} nor {} has the profile \"{}\"", config.path,
                              profile.secrets.path, profile.name));
  }
  TRY(check_is_plain(profile));
  if (const std::string name = profile["services"]; !name.empty()) {
    const AwsSection* services = config.find("services " + name);
    if (services == nullptr || services->empty())
      return refuse(fmt::format("{} has nothing under [services {}]", config.path, name));
    url = value_in(*services, "s3.endpoint_url");
    if (!url.empty()) return url;
    if (services->contains("endpoint_url")) {
      return refuse(fmt::format("in {}, indent the endpoint_url of [services {}] beneath `s3 =`",
                                config.path, name));
    }
  }
  url = profile["endpoint_url"];
  if (const std::string nested = profile["s3.endpoint_url"]; !nested.empty() && nested != url) {
    return refuse(fmt::format(
        "AWS's tools ignore an endpoint_url beneath a profile's `s3 =`. In {}, make it the "
        "profile's own, or set AWS_ENDPOINT_URL_S3",
        config.path));
  }
  return url;
}

Result<bool> is_on(const char* name, const std::string& value) {
  const std::string word = absl::AsciiStrToLower(value);
  if (word.empty() || word == "false" || word == "true") return word == "true";
  return fail(ErrorCode::denied, "{} must be true or false", name);
}

// A region such as "eu-west-1" or "us-gov-east-1". Those of other partitions have other domains.
bool is_known_region(std::string_view region) {
  if (region.starts_with("us-gov-"))
    region.remove_prefix(4);
  else if (region.find('-') != 2)
    return false;
  const auto is_plain = [](char c) {
    return absl::ascii_islower(c) || absl::ascii_isdigit(c) || c == '-';
  };
  return std::ranges::count(region, '-') == 2 && absl::ascii_isdigit(region.back()) &&
         std::ranges::all_of(region, is_plain);
}

Result<HttpServer> parse_endpoint(std::string_view url) {
  const auto wrong = [] {
    return fail(
        ErrorCode::unavailable,
        "AWS_ENDPOINT_URL, or endpoint_url, must be http://HOST[:PORT] or https://HOST[:PORT]");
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

// Sets the server, and the bucket's path on it.
Result<> choose_server(S3Settings& settings, const std::string& bucket, const Profile& profile,
                       const Environment& environment) {
  const auto setting = [&](const char* variable, const char* key) {
    return is_on(key, first_given({environment(variable), profile[key]}));
  };
  const bool fips = TRY(setting("AWS_USE_FIPS_ENDPOINT", "use_fips_endpoint"));
  const std::string of_s3 = profile["s3.use_dualstack_endpoint"];
  const bool dual_stack =
      TRY(of_s3.empty() ? setting("AWS_USE_DUALSTACK_ENDPOINT", "use_dualstack_endpoint")
                        : is_on("use_dualstack_endpoint", of_s3));
  const bool ignores =
      TRY(setting("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "ignore_configured_endpoint_urls"));
  if (TRY(is_on("use_accelerate_endpoint", profile["s3.use_accelerate_endpoint"])))
    return fail(ErrorCode::denied, "use_accelerate_endpoint is not supported: turn it off");

  if (const std::string url = TRY(configured_endpoint(profile, environment)); !url.empty()) {
    if (fips || dual_stack || ignores) {
      return fail(ErrorCode::denied,
                  "the S3 server is in doubt: an endpoint is given, but {} asks for Amazon's",
                  ignores ? "ignore_configured_endpoint_urls"
                  : fips  ? "use_fips_endpoint"
                          : "use_dualstack_endpoint");
    }
    settings.server = TRY(parse_endpoint(url));
    return {};
  }
  if (!is_known_region(settings.region)) {
    return fail(ErrorCode::denied,
                "no S3 server is known for the region \"{}\": set AWS_ENDPOINT_URL_S3",
                settings.region);
  }
  std::string host =
      fmt::format("s3{}{}.{}.amazonaws.com{}", fips ? "-fips" : "", dual_stack ? ".dualstack" : "",
                  settings.region, settings.region.starts_with("cn-") ? ".cn" : "");
  // A name with a dot in it would not match the certificate.
  if (bucket.find('.') == std::string::npos) {
    host = fmt::format("{}.{}", bucket, host);
    settings.bucket_path.clear();
  }
  settings.server = {{host, 443}, true};
  return {};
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
  const Profile profile = TRY(read_profile(environment));
  S3Settings settings{
      .bucket_path = "/" + bucket,
      .region = first_given({environment("AWS_REGION"), environment("AWS_DEFAULT_REGION"),
                             profile["region"], "us-east-1"}),
      .credential = {environment("AWS_ACCESS_KEY_ID"), environment("AWS_SECRET_ACCESS_KEY"),
                     environment("AWS_SESSION_TOKEN")}};
  if (settings.credential.key_id.empty()) settings.credential = credential_in(profile.in_secrets);
  if (settings.credential.key_id.empty()) settings.credential = credential_in(profile.in_config);
  TRY(check(settings, profile.secrets.path));
  TRY(choose_server(settings, bucket, profile, environment));
  settings.server.authorities = first_given({environment("AWS_CA_BUNDLE"), profile["ca_bundle"]});
  settings.server.authorities_variable = "AWS_CA_BUNDLE";
  return settings;
}

}  // namespace freezeframe::runtime
