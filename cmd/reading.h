// What the commands that read have in common: their options, and where their output goes.
#pragma once

#include "command.h"
#include "frontend/answer_output.h"
#include "frontend/notices.h"
#include "web/read_arguments.h"

namespace freezeframe {

class Reading {
 public:
  // Only `records` may be with late ones. A digest is of all sensors, and `verify` asks every
  // replica.
  enum class Scope { records, final_records, snapshot, every_replica };

  // Adds the options. An action keeps the result alive.
  static std::shared_ptr<Reading> define(CLI::App& app, Scope scope = Scope::records);

  // Adds a positional argument for an instant. `open` reads them in the order added.
  CLI::Option* add_instant(CLI::App& app, const std::string& name, const std::string& meaning);

  // Adds T0 and T1, which are both required.
  void add_span(CLI::App& app, const std::string& start = "The start, which is left out");

  // Adds --long.
  void add_long(CLI::App& app);
  void add_allow_lost(CLI::App& app);

  // For a command that looks at other sensors than it selects. Call it before `open`.
  void hold_every_sensor() { use_ = CatalogUse::whole; }

  // Checks the arguments but the instants.
  Result<> check();

  // Checks the arguments, and connects. Gives those instants that were supplied.
  Result<std::vector<Instant>> open(std::span<const std::string> conditions = {});

  Reader& reader() { return *reader_; }
  const ReadOptions& options() const { return options_; }
  const std::string& cluster_file() const { return cluster_; }
  bool raw() const { return format_ == "raw"; }
  bool arrow() const { return format_ == "arrow"; }
  Notation notation() const;

  // On standard error: the revision of the answer at these instants, or else that late records
  // exist.
  void print_late_notice(std::span<const Instant> instants,
                         std::span<const std::string> conditions = {});

  // Likewise, that a first record is stamped at a span's start, and so is left out.
  void print_start_notice(Instant from);

  // Likewise, all that there is to say of a span or a picture.
  void print_notices(Instant from, Instant to, std::span<const std::string> conditions = {});
  void print_notices(const Picture& picture);
  void print_series_notices(Instant from, Instant to, std::optional<Duration> step);

  // To standard output, in any format but `raw`.
  AnswerOutput output();

 private:
  // Of those that were passed over, because a sensor has taken them only since.
  void print_later_names(Instant at) const;
  void print_all(const std::vector<Notice>& notices, Instant end) const;

  Result<std::unique_ptr<Reader>> connect() const;
  void explain_local_time(const std::vector<std::string>& texts) const;

  std::string cluster_;
  std::string dataset_;
  ReadArguments arguments_;
  std::string zone_;
  std::string format_ = "table";
  bool json_ = false;
  bool is_long_ = false;
  bool is_of_records_ = false;
  CatalogUse use_ = CatalogUse::minimal;
  std::vector<const CLI::Option*> instants_;

  ReadOptions options_;
  std::unique_ptr<Reader> reader_;
};

// Writes to standard output, and fails if that is full or closed.
Result<> emit(std::string_view text);

// The canonical encoding. In a stream of tables, each follows its length in 64 bits.
Result<> emit_raw(const Records& records, bool in_stream);

// A stream of tables in that encoding. They are cut at fixed places, whatever pages the records
// came in, so that every replica gives the same bytes.
class RawStream {
 public:
  Result<> add(const Records& records);
  Result<> finish();

 private:
  Records table_;
};

}  // namespace freezeframe
