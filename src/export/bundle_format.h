// The files of an evidence bundle. docs/exporting.md describes them.
#pragma once

#include "export/comtrade_files.h"

namespace freezeframe::bundle {

constexpr const char* head_file = "bundle.json";
constexpr const char* records_file = "records.csv";
constexpr const char* catalogue_file = "catalogue.json";
constexpr const char* gaps_file = "gaps.jsonl";
constexpr const char* comtrade_folder = "comtrade/";
constexpr const char* signer_file = "signer.pem";
constexpr const char* manifest_file = "SHA256SUMS";  // Of all the above.
constexpr const char* signature_file = "SHA256SUMS.sig";

// What was read, in enough detail to read it again.
struct Head {
  std::string cluster;  // Its id.
  std::string dataset;
  Instant from;
  Instant to;
  ReadOptions
      options;  // Only those that choose what is read are kept. With late records, a revision.
  double line_frequency = 0;
  std::uint64_t records = 0;
  std::uint64_t gaps = 0;
  std::uint64_t files = 0;  // In the manifest.
  std::string signer;       // The fingerprint of its key. Empty if it is not signed.
  bool guards_apostrophes = true;
  // Its bad data covers whole records, and its derived channels have no side. It is also set for a
  // bundle that has neither, which is then the same from any release.
  bool as_of_0_7 = false;
  EarlierStates earlier_states;
  // Its gaps go by the whole late log of the time when it was made, whatever its revision.
  bool gaps_as_of_0_8 = false;
  // A `.hdr` names the sensor wherever its `.cfg` does not. It is left out if no file needs that.
  bool names_sensors = true;
  // The sensors that were known to have values in doubt. More may become so, and none is compared.
  std::vector<std::string> in_doubt;
};

std::string print_head(const Head& head);
Result<Head> parse_head(std::string_view text);

// As `sha256sum` prints it.
std::string print_manifest(const Sums& sums);

std::string print_catalogue(const Excerpt& excerpt);
std::string print_gaps(const Excerpt& excerpt, std::span<const Gap> gaps);

// Of one line of each. A gap comes with its sensor's name, and no id.
Result<SensorId> parse_catalogue_line(std::string_view line);
Result<std::pair<std::string, Gap>> parse_gap_line(std::string_view line);

struct Written {
  Excerpt excerpt;
  std::vector<ExportedSensor> sensors;
};

// Reads what the head names, and writes it as CSV.
Result<Excerpt> write_records(Reader& reader, const Head& head, Output& output,
                              AsBefore as_before = {});

}  // namespace freezeframe::bundle
