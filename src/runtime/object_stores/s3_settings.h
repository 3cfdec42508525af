// Where a bucket is and who we are, from the variables and files that AWS's own tools read.
#pragma once

#include <functional>

#include "runtime/object_stores/http_client.h"

namespace freezeframe::runtime {

// Gives a variable's value, which is empty if it is not set.
using Environment = std::function<std::string(const char* name)>;
std::string process_environment(const char* name);

struct S3Credential {
  std::string key_id;
  std::string secret;
  std::string session_token;
};

struct S3Settings {
  HttpServer server;
  std::string bucket_path;  // "/BUCKET"; or empty, if the bucket is in the server's name.
  std::string region;
  S3Credential credential;

  // It reads files, and asks no service.
  static Result<S3Settings> find(const std::string& bucket, const Environment& environment);
};

}  // namespace freezeframe::runtime
