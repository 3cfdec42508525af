#include "export/bundle.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "base/check.h"
#include "formats/parallel.h"
#include "frontend/doubt_notice.h"
#include "runtime/files/whole_file.h"

namespace freezeframe::bundle {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t faults_named_max = 10;

// Each costs another read of the span.
constexpr std::size_t former_names_max = 100;

// All that the manifest lists, but the CSV.
Result<> write_rest(Written& written, Head head, const EVP_PKEY* key, Output& output) {
  const Excerpt& excerpt = written.excerpt;
  written.sensors = TRY(
      write_comtrade(excerpt, head.line_frequency, comtrade_folder, output, head.names_sensors));
  head.names_sensors = std::ranges::any_of(written.sensors, &ExportedSensor::is_named_in_header);
  TRY(output.add(catalogue_file, print_catalogue(excerpt)));
  TRY(output.add(gaps_file, print_gaps(excerpt, excerpt.gaps)));
  if (key != nullptr) {
    TRY(output.add(signer_file, public_pem_of(*key)));
    head.signer = fingerprint_of(*key);
  }
  head.dataset = excerpt.dataset->name;
  head.records = excerpt.records;
  head.as_of_0_7 |=
      head.options.derive.empty() && std::ranges::none_of(excerpt.parts, &Excerpt::Part::bad_rows);
  head.earlier_states.clear();
  for (const Excerpt::Part& part : excerpt.parts) {
    if (!part.good.earlier_states.empty())
      head.earlier_states[part.sensor->id] = part.good.earlier_states;
  }
  head.gaps = excerpt.gaps.size();
  head.files = output.sums().size() + 1;
  return output.add(head_file, print_head(head));
}

Result<Written> write_files(Reader& reader, Head head, EVP_PKEY* key, const fs::path& folder) {
  CHECK(head.options.revision || !head.options.with_late, "a bundle can be read again");
  TRY(make_folders(folder / comtrade_folder));
  Output output(folder);
  Written written{TRY(write_records(reader, head, output))};
  head.in_doubt = TRY(sensors_in_doubt(reader, head));
  TRY(write_rest(written, std::move(head), key, output));
  const std::string manifest = print_manifest(output.sums());
  if (key != nullptr) TRY(output.add(signature_file, TRY(sign(*key, manifest))));
  TRY(output.add(manifest_file, manifest));
  TRY(output.sync());
  return written;
}

// Of every file in the folder but the manifest and its signature.
Result<Sums> sums_in(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().lexically_relative(folder).string();
    const fs::file_status status = entry->symlink_status(error);
    if (is_directory(status) && name + "/" == comtrade_folder) continue;
    if (!is_regular_file(status)) return fail(ErrorCode::mismatch, "{} is not a plain file", name);
    if (name == manifest_file || name == signature_file) continue;
    names.push_back(name);
  }
  if (error) return fail(ErrorCode::failed, "cannot list {}: {}", folder.string(), error.message());
  std::vector<Result<std::string>> found(names.size());
  formats::for_each_in_parallel(
      names.size(), [&](std::size_t i) { found[i] = sha256_of_file(folder / names[i]); });
  Sums sums;
  for (std::size_t i = 0; i < names.size(); ++i) sums[names[i]] = TRY(std::move(found[i]));
  return sums;
}

// It is read by lines, since it has three for each sensor, and there may be millions.
Sums listed_in(const fs::path& manifest) {
  constexpr std::size_t digits = 64;
  Sums listed;
  std::ifstream file(manifest);
  for (std::string line; std::getline(file, line);) {
    if (line.size() > digits + 2) listed[line.substr(digits + 2)] = line.substr(0, digits);
  }
  return listed;
}

// Empty if there are none.
std::string differences(const Sums& expected, const Sums& found) {
  std::vector<std::string> faults;
  for (const auto& [name, sum] : expected) {
    const auto other = found.find(name);
    if (other == found.end() || other->second != sum)
      faults.push_back(name + (other == found.end() ? " is missing" : " differs"));
  }
  for (const auto& [name, sum] : found) {
    if (!expected.contains(name)) faults.push_back(name + " does not belong");
  }
  if (faults.size() > faults_named_max) {
    faults[faults_named_max] = fmt::format("and {} more", faults.size() - faults_named_max);
    faults.resize(faults_named_max + 1);
  }
  return fmt::to_string(fmt::join(faults, "; "));
}

Result<> verify_signature(const fs::path& folder, const Head& head, const std::string& manifest,
                          const EVP_PKEY* expected) {
  const Result<std::string> signature = read_whole_file(folder / signature_file);
  if (head.signer.empty()) {
    if (std::error_code ignored; fs::exists(folder / signature_file, ignored))
      return fail(ErrorCode::mismatch, "{} does not belong", signature_file);
    return expected == nullptr ? Result<>() : fail(ErrorCode::mismatch, "it is not signed");
  }
  if (!signature) return fail(ErrorCode::mismatch, "{} is missing", signature_file);
  const auto key = read_public_key(folder / signer_file);
  if (!key || fingerprint_of(**key) != head.signer || !is_signed_by(**key, manifest, *signature))
    return fail(ErrorCode::mismatch, "{} is not the signature of its manifest", signature_file);
  if (expected == nullptr || fingerprint_of(*expected) == head.signer) return {};
  return fail(ErrorCode::mismatch, "it is signed by the key {}, not by {}", head.signer,
              fingerprint_of(*expected));
}

// It writes the bundle again, to nowhere, so that no file goes uncompared.
Result<std::uint64_t> compare(Reader& reader, Duration wait, const fs::path& folder,
                              const Verified& bundle, const MayHaveForgotten& may_have_forgotten,
                              const AsBefore& as_before) {
  Head head = bundle.head;
  head.options.wait = wait;
  Output output;
  Result<Excerpt> read = write_records(reader, head, output, as_before);
  if (!read && read.error().code == ErrorCode::not_found)
    return fail(ErrorCode::mismatch, "the store does not have it: {}", read.error().message);
  Written written{TRY(std::move(read))};
  const std::uint64_t unconfirmed = TRY(rewind(written.excerpt, head, folder, may_have_forgotten));
  Owned<EVP_PKEY> key;
  if (!head.signer.empty()) key = TRY(read_public_key(folder / signer_file));
  TRY(write_rest(written, head, key.get(), output));
  if (const std::string faults = differences(output.sums(), bundle.sums); !faults.empty())
    return fail(ErrorCode::mismatch, "it is not what the store has: {}{}", faults,
                head.as_of_0_7 && !head.options.derive.empty()
                    ? ". Release 0.7.0 made it, and derived some values wrongly; its own `verify` "
                      "can tell if that is all"
                    : "");
  return unconfirmed;
}

// Newest first: for each change of the catalogue's labels, the last instant before it.
std::vector<Instant> ends_of_former_names(const Dataset& dataset) {
  std::map<std::uint64_t, Instant, std::greater<>> by_version;
  for (const LabelChange& change : dataset.label_changes) {
    Instant& end = by_version.try_emplace(change.version, end_of_time).first->second;
    end = std::min(end, change.after.value_or(end_of_time));
  }
  std::vector<Instant> ends;
  for (const auto& [version, end] : by_version) {
    if (ends.size() < former_names_max) ends.push_back(end);
  }
  return ends;
}

}  // namespace

Result<std::vector<std::string>> sensors_in_doubt(Reader& reader, const Head& head) {
  DoubtNotice doubts = find_doubt_notice(reader, std::array{head.from, head.to}, head.options);
  if (!doubts.sensors) return fail(doubts.why_not);
  return std::move(*doubts.sensors);
}

Result<> check_free(const fs::path& folder) {
  std::error_code ignored;
  if (!fs::exists(folder, ignored) ||
      (fs::is_directory(folder, ignored) && fs::is_empty(folder, ignored)))
    return {};
  return fail(ErrorCode::unsafe, "{} exists already: give another --bundle", folder.string());
}

Result<Written> write(Reader& reader, Head head, EVP_PKEY* key, const fs::path& folder) {
  std::error_code error;
  fs::path whole = fs::weakly_canonical(fs::absolute(folder, error), error);
  if (!whole.has_filename()) whole = whole.parent_path();
  const fs::path partial = fmt::format("{}.partial-{}", whole.string(), ::getpid());
  auto written = write_files(reader, std::move(head), key, partial);
  if (written) fs::rename(partial, whole, error);
  if (written && error)
    written = fail(ErrorCode::failed, "cannot make {}: {}", folder.string(), error.message());
  if (!written) fs::remove_all(partial, error);
  if (written) TRY(sync_names_in(whole.parent_path()));
  return written;
}

Result<Verified> verify_files(const fs::path& folder, const EVP_PKEY* signer) {
  if (std::error_code ignored; !fs::is_directory(folder, ignored))
    return fail(ErrorCode::not_found, "there is no folder {}", folder.string());
  if (std::error_code ignored; !fs::exists(folder / manifest_file, ignored))
    return fail(ErrorCode::mismatch, "it has no {}, so it is not a whole bundle", manifest_file);
  Sums sums = TRY(sums_in(folder));
  if (const std::string faults = differences(listed_in(folder / manifest_file), sums);
      !faults.empty())
    return fail(ErrorCode::mismatch, "{}", faults);
  const std::string manifest = print_manifest(sums);
  if (sha256_of(manifest) != TRY(sha256_of_file(folder / manifest_file)) ||
      !sums.contains(head_file))
    return fail(ErrorCode::mismatch, "{} has been changed", manifest_file);
  Head head = TRY(parse_head(TRY(read_whole_file(folder / head_file))));
  if (head.files != sums.size())
    return fail(ErrorCode::mismatch, "it had {} files, but has {}", head.files, sums.size());
  TRY(verify_signature(folder, head, manifest, signer));
  return Verified{std::move(head), std::move(sums)};
}

Result<std::uint64_t> verify_against(Reader& reader, Duration wait, const fs::path& folder,
                                     const Verified& bundle,
                                     const MayHaveForgotten& may_have_forgotten) {
  const auto differs = [](const auto& result) {
    return !result && result.error().code == ErrorCode::mismatch;
  };
  // A bundle of an earlier release does not say which made it, and so how its gaps were found.
  const auto compare_named_at = [&](std::optional<Instant> names_at) {
    auto result = compare(reader, wait, folder, bundle, may_have_forgotten, {names_at});
    if (!differs(result) || bundle.head.gaps == 0 || !bundle.head.gaps_as_of_0_8) return result;
    for (const bool as_of_0_4 : {false, true}) {
      auto older = compare(
          reader, wait, folder, bundle, may_have_forgotten,
          {.names_at = names_at, .gaps_as_of_0_4 = as_of_0_4, .retirements_are_gaps = true});
      if (!differs(older)) return older;
    }
    return result;
  };
  Result<std::uint64_t> today = compare_named_at({});
  // By other names, its expressions may meet a sensor that they do not fit.
  const auto misfits = [&](const auto& result) {
    return differs(result) || (!result && result.error().code == ErrorCode::usage);
  };
  if (!misfits(today) || !bundle.head.options.current_names) return today;
  const CatalogView catalog =
      TRY(reader.catalog_at(bundle.head.to, {.wait = wait, .current_names = true}));
  for (const Instant names_at : ends_of_former_names(*catalog.dataset)) {
    auto then = compare_named_at(names_at);
    if (!misfits(then)) return then;
  }
  return today;
}

}  // namespace freezeframe::bundle
