// The arguments of a read, as a person types them on a command line or in a URL. A mistake in one
// is a `usage` error.
#pragma once

#include "freezeframe/reader.h"

namespace freezeframe {

// Each is KEY=VALUE.
Result<std::vector<Tag>> parse_tags(const std::vector<std::string>& texts);

struct ReadArguments {
  std::vector<std::string> globs;
  std::vector<std::string> tags;
  std::string wait = "1s";
  std::optional<unsigned> replica;
  std::vector<std::string> channels;
  bool current_names = false;
  bool with_late = false;
  std::string revision;
  bool counts = false;
  std::vector<std::string> derive;
  std::vector<std::string> classes;
  std::vector<std::string> aliases;
  bool allow_lost = false;

  // `zone` is as for Moments.
  Result<ReadOptions> parse(const std::string& zone = {}) const;
};

// Instants, of which any may be "stable". All are taken against one reading of the clock.
class Moments {
 public:
  // An empty `zone` is the local one.
  static Result<Moments> parse(const std::vector<std::string>& texts, const std::string& zone);

  // Asks for the frontier only if it is needed.
  Result<std::vector<Instant>> resolve(Reader& reader, const ReadOptions& options) const;

 private:
  std::vector<std::optional<Instant>> instants_;  // Empty for "stable".
};

// That of `--every`, if it was given.
Result<std::optional<Duration>> parse_step(const std::optional<std::string>& text);

// That of a matrix, which goes with no step and is never long.
Result<std::optional<double>> parse_matrix_rate(const std::optional<std::string>& text,
                                                bool has_step, bool is_long);

// "time" or "stored".
Result<RangeOrder> parse_order(const std::optional<std::string>& text);

}  // namespace freezeframe
