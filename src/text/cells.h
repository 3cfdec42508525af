// Single values and names, as they are printed in a table, in CSV and in JSON.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "freezeframe/records.h"

namespace freezeframe {

// `early_csv` is what the bundles of releases up to 0.4 hold, in which "'=a" reads like "=a".
enum class Notation { table, csv, early_csv, json };

// Whether CSV puts an apostrophe before it: a spreadsheet would run it as a formula, or it is such
// text behind apostrophes of its own.
bool needs_guard(std::string_view text);

// The fewest digits that read back as the same number. JSON has no NaN or infinity, so there they
// are the strings "NaN", "Infinity" and "-Infinity".
void append_number(std::string& out, float number, Notation notation);
void append_number(std::string& out, double number, Notation notation);

// What a text channel holds, without its padding. A byte that is not UTF-8 becomes U+FFFD.
std::string text_in(ByteSpan value);

// One channel's value, from the start of `bytes`. A blob is "0x" and hexadecimal digits.
void append_value(std::string& out, Field field, ByteSpan bytes, Notation notation);

// A user's text, made safe for its place. JSON is quoted. In CSV, text that a spreadsheet would
// run as a formula gets a leading apostrophe. In a table, control characters are spelled out.
void append_text(std::string& out, std::string_view text, Notation notation);

// The names of the store's flags that are set, then the device's own word, as "device=0x2000".
std::vector<std::string> flag_names(std::uint32_t flags);

// The bits that one of those names stands for.
std::optional<std::uint32_t> flag_named(std::string_view name);

// The reverse of `name_of`.
std::optional<ChannelType> channel_type_named(std::string_view name);

}  // namespace freezeframe
