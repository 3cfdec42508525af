// The parameters of a request. Each is taken once, and one that nobody takes is an error.
#pragma once

#include <optional>

#include "web/http.h"
#include "web/read_arguments.h"

namespace freezeframe::web {

class Query {
 public:
  explicit Query(const Request& request) : left_(request.query) {}

  bool has(const std::string& name) const { return left_.contains(name); }

  std::vector<std::string> take_all(const std::string& name);
  std::optional<std::string> take(const std::string& name);
  Result<std::optional<unsigned>> take_number(const std::string& name);
  Result<bool> take_flag(const std::string& name);  // "name", "name=1" or "name=true".
  Result<std::string> require(const std::string& name);

  // Those that every read has.
  Result<ReadArguments> take_read_arguments();

  // Fails if a parameter was misspelt or repeated, which would otherwise change the answer unseen.
  Result<> finish() const;

 private:
  std::multimap<std::string, std::string> left_;
};

}  // namespace freezeframe::web
